package org.evbuf.protocol;

import java.lang.ref.WeakReference;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.RandomAccess;
import java.util.stream.IntStream;
import org.evbuf.protocol.wire.Packer;
import org.jspecify.annotations.Nullable;

/**
 * The group lists of a {@link ClusterMap}. It never changes. The lists of a large cluster are long,
 * and differ by a few groups. So they share an order, and each says only which groups it has.
 *
 * <pre>
 * all        count: small | the orders | count: small | the selections
 * order      count: small | each group: small
 * selection  its order's index: small | count: small | for each stretch of numbers, the gap before
 *            it and its length: smalls
 * </pre>
 */
public final class GroupLists extends AbstractList<int[]> implements RandomAccess {
  private static final GroupLists NONE = new GroupLists(List.of(), List.of());

  private final List<int[]> orders;
  private final List<Selection> selections;
  private final byte[] packed;

  private static final class Selection {
    final int order;

    /** Gaps and lengths in turn. */
    final int[] stretches;

    /** Runs that are in use share one array. */
    volatile WeakReference<int @Nullable []> unpacked = new WeakReference<>(null);

    Selection(int order, int[] stretches) {
      this.order = order;
      this.stretches = stretches;
    }
  }

  /** Its stored form. */
  public static final class Form implements Packer<int[]> {
    @Override
    public byte[] pack(List<int[]> lists) {
      return of(lists).packed;
    }

    @Override
    public GroupLists unpack(byte[] bytes) {
      BitReader in = new BitReader(bytes, 0);
      List<int[]> orders = new ArrayList<>();
      for (int left = in.readUpTo(Integer.MAX_VALUE); left > 0; left--) {
        orders.add(readNumbers(in));
      }
      List<Selection> selections = new ArrayList<>();
      for (int left = in.readUpTo(Integer.MAX_VALUE); left > 0; left--) {
        int order = in.readUpTo(orders.size() - 1);
        int[] stretches = readNumbers(in);
        BitReader.check(
            stretches.length % 2 == 0 && Arrays.stream(stretches).sum() <= Limits.MAX_GROUPS,
            "a list has groups that can't be");
        selections.add(new Selection(order, stretches));
      }
      return new GroupLists(orders, selections);
    }
  }

  private GroupLists(List<int[]> orders, List<Selection> selections) {
    this.orders = orders;
    this.selections = selections;
    BitWriter out = new BitWriter().writeSmall(orders.size());
    orders.forEach(order -> writeNumbers(out, order));
    out.writeSmall(selections.size());
    selections.forEach(each -> writeNumbers(out.writeSmall(each.order), each.stretches));
    packed = out.toBytes();
  }

  private static void writeNumbers(BitWriter out, int[] numbers) {
    out.writeSmall(numbers.length);
    Arrays.stream(numbers).forEach(out::writeSmall);
  }

  private static int[] readNumbers(BitReader in) {
    return IntStream.range(0, in.readUpTo(Limits.MAX_GROUPS))
        .map(at -> in.readUpTo(Limits.MAX_GROUPS))
        .toArray();
  }

  static GroupLists of(List<int[]> lists) {
    return lists instanceof GroupLists same ? same : NONE.with(lists);
  }

  /** These lists, and then those. */
  public GroupLists with(List<int[]> added) {
    if (added.isEmpty()) {
      return this;
    }
    List<int[]> newOrders = new ArrayList<>(orders);
    List<Selection> newSelections = new ArrayList<>(selections);
    for (int[] list : added) {
      int last = newOrders.size() - 1;
      int[] widened = last < 0 ? list : widen(newOrders.get(last), list);
      if (last >= 0 && Arrays.equals(select(widened, setOf(list)), list)) {
        newOrders.set(last, widened);
      } else {
        newOrders.add(list.clone());
      }
      newSelections.add(new Selection(newOrders.size() - 1, stretchesOf(setOf(list))));
    }
    return new GroupLists(newOrders, newSelections);
  }

  /** Puts each group that the order lacks after the one that it follows in the list. */
  private static int[] widen(int[] order, int[] list) {
    BitSet known = setOf(order);
    IntStream.Builder widened = IntStream.builder();
    int next = 0;
    for (int at = 0; at <= order.length; at++) {
      while (next < list.length && !known.get(list[next])) {
        widened.add(list[next++]);
      }
      if (at < order.length) {
        widened.add(order[at]);
        next += next < list.length && list[next] == order[at] ? 1 : 0;
      }
    }
    return widened.build().toArray();
  }

  private static int[] select(int[] order, BitSet groups) {
    return Arrays.stream(order).filter(groups::get).toArray();
  }

  private static BitSet setOf(int[] list) {
    BitSet groups = new BitSet();
    for (int group : list) {
      if (group < 0 || group >= Limits.MAX_GROUPS) {
        throw new IllegalArgumentException("there can be no group " + group);
      }
      groups.set(group);
    }
    return groups;
  }

  private static int[] stretchesOf(BitSet groups) {
    IntStream.Builder stretches = IntStream.builder();
    for (int end = 0; end < groups.length(); ) {
      int first = groups.nextSetBit(end);
      stretches.add(first - end);
      end = groups.nextClearBit(first);
      stretches.add(end - first);
    }
    return stretches.build().toArray();
  }

  private static BitSet groupsOf(int[] stretches) {
    BitSet groups = new BitSet();
    for (int at = 0, end = 0; at < stretches.length; at += 2) {
      int first = end + stretches[at];
      end = first + stretches[at + 1];
      groups.set(first, end);
    }
    return groups;
  }

  /** The caller doesn't change it. */
  @Override
  public int[] get(int index) {
    Selection selection = selections.get(index);
    int[] list = selection.unpacked.get();
    if (list == null) {
      list = select(orders.get(selection.order), groupsOf(selection.stretches));
      selection.unpacked = new WeakReference<>(list);
    }
    return list;
  }

  @Override
  public int size() {
    return selections.size();
  }

  /** The index of the list with these groups in this order. */
  public OptionalInt find(int[] list) {
    int[] stretches = stretchesOf(setOf(list));
    return IntStream.range(0, size())
        .filter(index -> Arrays.equals(selections.get(index).stretches, stretches))
        .filter(index -> Arrays.equals(get(index), list))
        .findFirst();
  }

  public boolean anyHas(int group) {
    return orders.stream().flatMapToInt(Arrays::stream).anyMatch(each -> each == group);
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof GroupLists same
        ? Arrays.equals(packed, same.packed)
        : super.equals(other);
  }

  @Override
  public int hashCode() {
    return isEmpty() ? super.hashCode() : Arrays.hashCode(packed);
  }
}
