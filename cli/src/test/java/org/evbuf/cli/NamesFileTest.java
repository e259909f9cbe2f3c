package org.evbuf.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.evbuf.protocol.Description;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NamesFileTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0,ecal\n1,µ end cap",
        "\uFEFFid;name\r\n0;ecal\r\n1;µ end cap\r\n;\r\n",
        "Subdetectors of 2031\n\nid\tname\n1\tµ end cap\n0\tecal\n",
        "\"id\",\"name\"\r\"0\", \"ecal\"\r\"1\",\"µ end cap\"\r",
        "# A comment, with 1 number\n00 ecal\n01   µ end cap  \n",
        "crate,Name,note,ID\n7,ecal,,0\n7,µ end cap,new,1\n",
        "id , name\n0  , ecal\n1  , µ end cap\n",
        "0 ; ecal\n1 ; µ end cap\n",
        "id | name | crate\n0  | ecal      | 7\n1  | µ end cap | 8\n",
        "id name\n0 ecal\n1 \"µ end cap\"\n",
        "  0   \"ecal\"\n  1   \"µ end cap\"  \n",
        "2 subdetectors\nid,name\n0,ecal\n1,µ end cap\n",
        "Total,2\n\nid,name\n0,ecal\n1,µ end cap\n",
        "2031 set-up\necal,0\nµ end cap,1\n",
        "0\t\tecal\n1\tµ end cap\n",
        "0: ecal\n0x1 = µ end cap\n",
        ",name,id,\n,ecal,0.0,\n,µ end cap,1.0,\n"
      })
  void aTableIsReadAsPeopleSaveIt(String text) throws IOException {
    assertThat(read(text.getBytes(UTF_8))).containsExactly("ecal", "µ end cap");
  }

  @Test
  void aNameUnderItsHeadingMayBeANumber() throws IOException {
    assertThat(read("name,id\n1,0\n0,1\n".getBytes(UTF_8))).containsExactly("1", "0");
  }

  @Test
  void aNameMayHoldASeparator() throws IOException {
    assertThat(read("0,\"ecal, barrel\"\n1,a;b".getBytes(UTF_8)))
        .containsExactly("ecal, barrel", "a;b");
    assertThat(read("0;ecal, barrel\n1;3 cm tile".getBytes(UTF_8)))
        .containsExactly("ecal, barrel", "3 cm tile");
  }

  @Test
  void utf16IsReadAndAnotherEncodingRefused() throws IOException {
    assertThat(read("\uFEFF0\tµ\r\n".getBytes(UTF_16LE))).containsExactly("µ");
    assertThatThrownBy(() -> Description.NONE.withNames(read("0,µ end cap".getBytes(ISO_8859_1))))
        .hasMessageContaining("subdetector 0 is not in UTF-8");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '>',
      value = {
        "name/ecal/hcal > number and its name",
        "1,ecal/2,hcal > subdetector 0 has no name",
        "0,ecal/2,hcal > subdetector 1 has no name",
        "0,ecal/0,hcal > line 2 names subdetector 0 again",
        "0,ecal/1, > line 2 must have",
        "id name crate/0 a c1/1 b c2 > separate more than two columns",
        "0,ecal/hcal > line 2 must have",
        "2 subdetectors/0,ecal/1,hcal > line 1 may be a title",
        "2 sous-détecteurs/0 ecal/1 hcal > line 1 may be a title",
        "id,name/2 muon/0,ecal/1,hcal > line 2 may be a title",
        "id,name/0,ecal/1,hcal/Total,2 > line 4 must have",
        "0,ecal/1,hcal/Gesamt,2 > line 3 must have",
        "id,name,crate/0,ecal,A/1,hcal,B/Total,2, > line 4 must have",
        "ecal,0/hcal,1/Total,2 > line 3 may be a title, a total",
        "0 ecal/1 hcal/2 subdetectors > line 3 may be a title, a total",
        "0,ecal/1;hcal/2,muon > line 2 must have",
        "0 ecal  # inner/1 hcal > line 1 has a stray",
        "0,'ecal'/1,'hcal' > line 1 has a stray",
        "id name crate/0 ecal 12 > line 1 heads a third column",
        "id,name/0,ecal, barrel > line 2 must have",
        "2,ecal/3,hcal/id,name/0,muon/1,tracker > line 1 may be a title",
        "0,7,ecal/1,7,hcal > line 1 must have"
      })
  void whatCouldBeMisreadIsRefusedWithItsCause(String lines, String cause) {
    assertThatThrownBy(() -> read(lines.replace('/', '\n').getBytes(UTF_8)))
        .hasMessageContaining(cause);
  }

  @Test
  void aCommentMayHeadAThirdColumn() {
    assertThatThrownBy(() -> read("# id name crate\n0 ecal 12".getBytes(UTF_8)))
        .hasMessageContaining("line 1 heads a third column");
  }

  private List<String> read(byte[] bytes) throws IOException {
    return NamesFile.read(Files.write(folder.resolve("names.csv"), bytes));
  }
}
