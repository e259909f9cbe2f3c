package org.evbuf.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class GroupListsTest {
  private final GroupLists.Form form = new GroupLists.Form();
  private final Random random = new Random(1);

  @Test
  void everyListComesBackAsItWasWhateverFollowsIt() {
    List<Integer> order = shuffled(12);
    List<int[]> lists = new ArrayList<>(List.of(new int[0], new int[] {3, 1, 3}));
    GroupLists table = GroupLists.of(lists);
    while (lists.size() < 2_000) {
      order = random.nextInt(10) == 0 ? shuffled(12) : order;
      int[] list =
          order.stream().filter(group -> random.nextBoolean()).mapToInt(id -> id).toArray();
      lists.add(list);
      table = table.with(List.of(list));
    }

    GroupLists read = form.unpack(form.pack(table));
    for (int index = 0; index < lists.size(); index++) {
      assertThat(read.get(index)).isEqualTo(lists.get(index));
      assertThat(read.get(read.find(lists.get(index)).orElseThrow())).isEqualTo(lists.get(index));
    }
    assertThat(read.equals(GroupLists.of(lists))).isTrue();
    assertThat(read.find(new int[] {13})).isEmpty();
    assertThat(List.of(read.anyHas(12), read.anyHas(13))).containsExactly(true, false);
  }

  @Test
  void aClusterThatGrowsNodeByNodeTakesAFewBytesForEach() {
    List<Integer> order = shuffled(4_000);
    List<int[]> lists =
        IntStream.rangeClosed(3, 500)
            .mapToObj(nodes -> order.stream().mapToInt(id -> id).filter(id -> id <= 8 * nodes))
            .map(IntStream::toArray)
            .toList();

    assertThat(form.pack(lists)).hasSizeLessThan(16_000);
  }

  private List<Integer> shuffled(int groups) {
    List<Integer> order = new ArrayList<>(IntStream.rangeClosed(1, groups).boxed().toList());
    Collections.shuffle(order, random);
    return order;
  }
}
