package org.evbuf.client.core;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.evbuf.client.ClientOptions;
import org.evbuf.client.EvbufClient;
import org.evbuf.client.Fragment;
import org.evbuf.client.core.read.FragmentDecoder;
import org.evbuf.client.core.routing.MapCache;
import org.evbuf.protocol.Action;
import org.evbuf.protocol.Answer;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.FragmentHasher;
import org.evbuf.protocol.FragmentTable;
import org.evbuf.protocol.Fragments;
import org.evbuf.protocol.Grant;
import org.evbuf.protocol.Incomplete;
import org.evbuf.protocol.Judges;
import org.evbuf.protocol.Membership;
import org.evbuf.protocol.Reply;
import org.evbuf.protocol.Request;
import org.evbuf.protocol.RunRecord;
import org.evbuf.protocol.RunSettings;

/**
 * Just enough of a cluster to answer a client, with owners that change when a test says so. Group g
 * is on nodes g, g+1 and g+2, wrapping round, and run {@link #RUN} is open on all but group 0.
 */
public final class FakeCluster {
  public static final int RANGE_WIDTH = 64;
  public static final long RUN = 7;
  public static final int FILL_PERMILLE = 123;
  static final Comparator<Fragment> BY_KEY =
      Comparator.comparing(Fragment::event, Long::compareUnsigned)
          .thenComparing(Fragment::subdetector);

  /** The events that are granted as ones that a worker has failed on. */
  public final Set<Long> failed = new HashSet<>();

  /** The events that are granted as suspects. */
  public final Set<Long> suspects = new HashSet<>();

  public final FakeLoop loop = new FakeLoop();
  public final List<FakeNode> nodes = new ArrayList<>();
  public final NavigableSet<Fragment> stored = new TreeSet<>(BY_KEY);
  public final List<Action> actions = new ArrayList<>();
  public ClusterMap map;

  private final FakeNode[] owners;
  private final long[] terms;
  private final SplittableRandom seeds = new SplittableRandom(1);
  private long lastToken;

  public FakeCluster(int nodeCount) {
    IntStream.range(0, nodeCount).forEach(i -> nodes.add(new FakeNode(this, i + 1)));
    owners = new FakeNode[nodeCount + 1];
    terms = new long[owners.length];
    List<ClusterMap.Group> groups = new ArrayList<>();
    for (int group = 0; group < owners.length; group++) {
      List<Long> ids = IntStream.range(group, group + 3).mapToObj(i -> node(i).id).toList();
      groups.add(new ClusterMap.Group(group, ids, new Membership(1, ids, List.of())));
      elect(group, node(group));
    }
    map =
        new ClusterMap(
            9,
            1,
            new ClusterMap.Shape(nodeCount, 3, 1),
            nodes.stream().map(n -> new ClusterMap.Node(n.id, n.address, "", false)).toList(),
            groups,
            List.of(IntStream.range(1, owners.length).toArray()),
            List.of());
    open(RUN);
  }

  public void open(long run) {
    open(run, Judges.NONE);
  }

  public void open(long run, Judges judges) {
    List<RunRecord> runs = new ArrayList<>(map.runs());
    RunSettings settings = RunSettings.of(4).withRangeWidth(RANGE_WIDTH);
    runs.add(new RunRecord(run, settings, 0, RunRecord.State.OPEN, 1, List.of(), judges));
    map =
        new ClusterMap(
            9, map.version() + 1, map.shape(), map.nodes(), map.groups(), map.groupLists(), runs);
  }

  public FakeNode node(int index) {
    return nodes.get(index % nodes.size());
  }

  public void elect(int group, FakeNode owner) {
    owners[group] = owner;
    terms[group]++;
  }

  public int groupOf(long event) {
    RunRecord run = map.run(RUN).orElseThrow();
    return map.groupListOf(run)[map.placementOf(run).slotOf(event)];
  }

  public long firstEventOf(int group) {
    long event = 0;
    while (groupOf(event) != group) {
      event += 64;
    }
    return event;
  }

  public <R extends Request> List<R> received(Class<R> type) {
    return nodes.stream().flatMap(node -> node.received(type).stream()).toList();
  }

  public EvbufClient client() {
    return client(options -> options);
  }

  public EvbufClient client(UnaryOperator<ClientOptions> settings) {
    return client(settings, work -> {});
  }

  /** As a real client does, outside its own thread. */
  public EvbufClient clientThatWaitsAtClose() {
    return client(options -> options, loop::await);
  }

  private EvbufClient client(
      UnaryOperator<ClientOptions> settings, Consumer<CompletableFuture<?>> beforeClose) {
    return new ClientCore(
        settings.apply(ClientOptions.of(nodes.stream().limit(3).map(n -> n.address).toList())),
        loop,
        (address, listener) ->
            nodes.stream().filter(n -> n.address.equals(address)).findAny().get().accept(listener),
        seeds.split(),
        new MapCache(),
        beforeClose,
        () -> {},
        PutWatch.NONE);
  }

  public static Reply answers(Answer... answers) {
    byte[] codes = new byte[answers.length];
    IntStream.range(0, codes.length).forEach(i -> codes[i] = answers[i].code());
    return new Reply.Answers(codes, FILL_PERMILLE, "as scripted");
  }

  public static Fragments pack(List<Fragment> fragments) {
    ByteBuf table = Unpooled.buffer();
    ByteBuf values = Unpooled.buffer();
    for (Fragment fragment : fragments) {
      byte[] value = fragment.value();
      long hash = FragmentHasher.hash(value, 0, value.length);
      FragmentTable.addRow(table, fragment.event(), fragment.subdetector(), value.length, hash);
      values.writeBytes(value);
    }
    return new Fragments(ByteBufUtil.getBytes(table), values);
  }

  void serve(FakeNode node, Request request, Consumer<Reply> answer) {
    if (request instanceof Request.Watch watch) {
      watch(node, watch, answer);
    } else if (request instanceof Request.ToOwner ask && !owners[ask.group()].equals(node)) {
      answer.accept(ownerOf(ask.group()));
    } else {
      answer.accept(reply(node, request));
    }
  }

  private Reply reply(FakeNode node, Request request) {
    if (request instanceof Request.AwaitOwner await) {
      return ownerOf(await.group());
    } else if (request instanceof Request.Locate locate) {
      return ownerOf(locate.group());
    } else if (request instanceof Request.Probe) {
      return Reply.Probed.LARGE;
    } else if (request instanceof Request.Hears) {
      return new Reply.Count(0);
    } else if (request instanceof Request.Put put) {
      List<Fragment> fragments = new FragmentDecoder(put.fragments()).rest();
      stored.addAll(fragments);
      return allOf(Answer.SAVED, fragments.size());
    } else if (request instanceof Request.Compare compare) {
      FragmentTable rows = new FragmentTable(compare.table());
      byte[] codes = new byte[rows.count()];
      for (int row = 0; row < codes.length; row++) {
        codes[row] =
            isStored(rows.event(row), rows.subdetector(row))
                ? Answer.SAVED.code()
                : Reply.Answers.AGAIN;
      }
      return new Reply.Answers(codes, 0, "");
    } else if (request instanceof Request.AskCredit ask) {
      return new Reply.Count(ask.bytes());
    } else if (request instanceof Request.Held held) {
      return new Reply.Shed(held.batches().stream().map(this::answerHeld).toList());
    } else if (request instanceof Request.Act act) {
      actions.addAll(act.actions());
      return allOf(Answer.OK, act.actions().size());
    } else if (request instanceof Request.Read read) {
      return page(read);
    } else if (request instanceof Request.Claim claim) {
      return claim(node, claim);
    } else if (request instanceof Request.ClaimEvent claim) {
      return claim(node, claim.asClaim());
    } else if (request instanceof Request.FetchMap || request instanceof Request.FetchLatestMap) {
      return new Reply.Map(ClusterMap.CODEC.encode(map));
    } else if (request instanceof Request.ReportRefusals
        || request instanceof Request.NoteRefusals
        || request instanceof Request.TellLag
        || request instanceof Request.TryCommit) {
      return new Reply.Done();
    }
    throw new AssertionError("no script for " + request);
  }

  private Reply ownerOf(int group) {
    return new Reply.Owner(terms[group], owners[group].id, owners[group].address);
  }

  private static Reply allOf(Answer answer, int count) {
    Answer[] all = new Answer[count];
    Arrays.fill(all, answer);
    return answers(all);
  }

  private Reply page(Request.Read read) {
    Fragment first = new Fragment(read.firstEvent(), read.firstSubdetector(), new byte[0]);
    Fragment last = new Fragment(read.lastEvent(), read.lastSubdetector(), new byte[0]);
    List<Fragment> page = new ArrayList<>();
    long bytes = 0;
    for (Fragment fragment : stored.subSet(first, true, last, true)) {
      if (groupOf(fragment.event()) == read.group()
          && read.selection().includes(fragment.subdetector())) {
        bytes += fragment.value().length;
        if (!page.isEmpty() && (bytes > read.maxBytes() || page.size() == 5)) {
          return new Reply.Page(pack(page), true);
        }
        page.add(fragment);
      }
    }
    return new Reply.Page(pack(page), false);
  }

  private Reply.Offer offerOf(FakeNode node) {
    long ageMs = node.ready.isEmpty() ? 0 : node.oldestAgeMs;
    return new Reply.Offer(node.ready.size(), ageMs, node.otherWatchers, map.version(), "");
  }

  private void watch(FakeNode node, Request.Watch watch, Consumer<Reply> answer) {
    Runnable wake =
        new Runnable() {
          @Override
          public void run() {
            if (node.watches.remove(this)) {
              answer.accept(offerOf(node));
            }
          }
        };
    node.watches.add(wake);
    loop.schedule(node.ready.isEmpty() ? watch.waitMs() : 0, wake);
  }

  private Reply claim(FakeNode node, Request.Claim claim) {
    List<Grant> grants = new ArrayList<>();
    List<Fragment> fragments = new ArrayList<>();
    while (grants.size() < Math.min(claim.max(), node.mostGranted)
        && !node.ready.isEmpty()
        && node.oldestAgeMs >= claim.minAgeMs()) {
      long event = node.ready.remove();
      int[] none = new int[0];
      grants.add(
          new Grant(
              RUN,
              event,
              ++lastToken,
              1,
              1,
              4,
              Incomplete.NO,
              none,
              none,
              false,
              Optional.empty(),
              failed.contains(event) ? List.of(1L) : List.of(),
              suspects.contains(event),
              0,
              true,
              1));
      fragments.add(
          new Fragment(event, 0, Arrays.copyOf(new byte[] {(byte) event}, node.eventBytes)));
    }
    int group = Arrays.asList(owners).lastIndexOf(node);
    return new Reply.Claimed(group, grants, pack(fragments), offerOf(node));
  }

  private Reply.Answers answerHeld(Request.HeldBatch batch) {
    byte[] codes = new byte[batch.rows().count()];
    Arrays.fill(codes, Reply.Answers.AGAIN);
    return new Reply.Answers(codes, 0, "");
  }

  private boolean isStored(long event, int subdetector) {
    return stored.stream()
        .anyMatch(each -> each.event() == event && each.subdetector() == subdetector);
  }
}
