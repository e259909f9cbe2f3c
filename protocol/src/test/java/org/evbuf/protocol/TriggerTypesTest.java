package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TriggerTypesTest {
  @Test
  void equalSetsAreEqualHoweverTheyAreTyped() {
    assertThat(TriggerType.parse(" calib = 7, 2 - 3 0,1 "))
        .isEqualTo(TriggerType.parse("calib=0-3,7"))
        .hasToString("calib=0-3,7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          calib           | as in calib=0-3,7
          calib=          | type calib must list subdetectors from 0 to 4095
          calib=4096      | type calib must list subdetectors from 0 to 4095
          calib=3-1       | runs backwards
          =1              | a type's name has 1 to 32
          a:b=1           | a type's name has 1 to 32
          a=1;b=2;a=3     | type a is given twice
          """)
  void aMistakeIsNamed(String types, String complaint) {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> TriggerTypes.parse(types.split(";")))
        .withMessageContaining(complaint);
  }

  @Test
  void theLargestDeclarationIsStoredAndOneMoreTypeIsRefused() {
    RunSettings largest = RunSettings.of(wide(Limits.MAX_TYPES));

    assertThat(RunSettings.CODEC.decode(RunSettings.CODEC.encode(largest))).isEqualTo(largest);
    assertThat(largest.storedBytes()).isLessThan(18 << 10);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> wide(Limits.MAX_TYPES + 1))
        .withMessage("a run has up to 32 types, not 33");
  }

  private static TriggerTypes wide(int count) {
    return TriggerTypes.parse(
        IntStream.range(0, count).mapToObj("%032d=0-4095"::formatted).toArray(String[]::new));
  }

  @Test
  void aTypeMustFitItsRun() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> RunSettings.of(40).withTypes(TriggerTypes.parse("calib=40")))
        .withMessage("a type has subdetector 40, but the run has only 0 to 39");
  }

  @Test
  void aRowHoldsTheLastTypeBesideTheLargestLength() {
    byte[] table = new byte[FragmentTable.ROW_BYTES];
    FragmentTable.setRow(table, 0, 1, 2, Limits.MAX_TYPES, Limits.MAX_FRAGMENT_BYTES, 3);

    assertThat(new FragmentTable(table))
        .returns(Limits.MAX_TYPES, rows -> rows.type(0))
        .returns(Limits.MAX_FRAGMENT_BYTES, rows -> rows.length(0));
  }
}
