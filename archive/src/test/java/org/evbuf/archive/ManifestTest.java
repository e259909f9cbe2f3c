package org.evbuf.archive;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import org.evbuf.protocol.BlockCounts;
import org.evbuf.protocol.BlockLedger;
import org.evbuf.protocol.Description;
import org.evbuf.protocol.EventSpans;
import org.evbuf.protocol.Provenance;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A manifest says no more than is so, and follows its files. */
class ManifestTest {
  private static final BlockNotes.LedgerOrigin HERE =
      new BlockNotes.LedgerOrigin("here", Provenance.NO_IDENTITY, Description.NONE);

  @TempDir Path out;
  @TempDir Path tape;

  private static Optional<BlockLedger> ledger(boolean closed, boolean salvaged) {
    BlockCounts.Events none = BlockCounts.Events.NONE;
    BlockCounts counts =
        new BlockCounts(
            none, none, 0, 0, 0, 1, 0, List.of(new BlockCounts.StreamCount("muons", 1)));
    return Optional.of(new BlockLedger(new EventSpans.Span(0, 9), closed, salvaged, counts));
  }

  private static Path storeWithNote(ArchiveFolder folder) throws IOException {
    return storeWithNote(folder, Events.batch("muons"));
  }

  private static Path storeWithNote(ArchiveFolder folder, Batch batch) throws IOException {
    return folder.store(
        batch.key(),
        batch.events(),
        Map.of(),
        (name, draft) ->
            List.of(new BlockNotes(folder).noteOf(7, 0, FileNote.of(name, batch, draft, "here"))));
  }

  private static Path writeManifest(ArchiveFolder folder) throws IOException {
    BlockNotes notes = new BlockNotes(folder);
    return folder.resolve(
        notes.turnIntoManifests(notes.pending().get(0), ledger(true, false), HERE).get(0));
  }

  @BeforeEach
  void markFolders() throws IOException {
    Events.marked(out);
    Events.marked(tape);
  }

  @Test
  void itIsCompleteOnlyIfItsLedgerIsFinalAndUnsalvaged() {
    List<FileNote> notes =
        List.of(new FileNote("run-7/muons/1.h5", "muons", 1, "", List.of(1L), null, "none"));
    assertThat(List.of(ledger(true, false), ledger(true, true), ledger(false, false)))
        .map(ledger -> Manifest.of(7, 0, ledger, Description.NONE, notes).complete())
        .containsExactly(true, false, false);
  }

  @Test
  void aLedgerVouchesForNoFileOfAnotherClusterOrLineage() throws IOException {
    ArchiveFolder folder = new ArchiveFolder(out);
    storeWithNote(folder);
    BlockNotes notes = new BlockNotes(folder);
    List<Path> names =
        notes.turnIntoManifests(
            notes.pending().get(0),
            ledger(true, false),
            new BlockNotes.LedgerOrigin("new", Provenance.NO_IDENTITY, Description.NONE));
    assertThat(names).hasSize(1);
    Manifest manifest = Manifest.read(folder.resolve(names.get(0)));
    assertThat(manifest.complete()).isFalse();
    assertThat(manifest.ledger()).isEmpty();
    assertThat(manifest.files()).hasSize(1);
  }

  @Test
  void eachRunOfOneNumberGetsItsOwn() throws IOException {
    ArchiveFolder folder = new ArchiveFolder(out);
    for (long identity = 0; identity < 3; identity++) {
      storeWithNote(folder, Events.batch(new Batch.Key(7, identity, "muons")));
    }
    BlockNotes notes = new BlockNotes(folder);
    Map<String, Boolean> complete = new HashMap<>();
    for (Path name :
        notes.turnIntoManifests(
            notes.pending().get(0),
            ledger(true, false),
            new BlockNotes.LedgerOrigin("here", 1, Description.NONE))) {
      Manifest manifest = Manifest.read(folder.resolve(name));
      assertThat(manifest.files()).hasSize(1);
      assertThat(folder.resolve(name)).content().contains("run_identity");
      complete.put(manifest.runIdentity(), manifest.complete());
    }
    assertThat(complete)
        .isEqualTo(Map.of("none", false, "0000000000000001", true, "0000000000000002", false));
  }

  @Test
  void oneArchiverAtATimeShipsIt() throws Exception {
    Files.delete(storeWithNote(new ArchiveFolder(out)));
    ArchiveFolder first = new ArchiveFolder(out);
    ArchiveFolder second = new ArchiveFolder(out);
    String upload = "cd %s; echo {file} {name} >>log; ".formatted(tape);
    first.shipWith(
        new Shipper(upload + "until test -e go; do sleep 0.05; done", Shipper.DEFAULT_TIMEOUT));
    second.shipWith(new Shipper(upload + "true", Shipper.DEFAULT_TIMEOUT));
    FutureTask<Path> slow = new FutureTask<>(() -> writeManifest(first));
    new Thread(slow).start();
    await().atMost(Duration.ofMinutes(1)).until(() -> Files.exists(tape.resolve("log")));

    BlockNotes notes = new BlockNotes(second);
    List<Path> names = notes.turnIntoManifests(notes.pending().get(0), ledger(true, false), HERE);
    Files.createFile(tape.resolve("go"));

    assertThat(names).isEmpty();
    slow.get();
    assertThat(Files.readAllLines(tape.resolve("log"))).hasSize(1);
    assertThat(notes.pending()).isEmpty();
  }

  @Test
  void aNoteFromBeforeOriginsIsStillRead() throws IOException {
    Files.writeString(
        Files.createDirectories(out.resolve(".blocks/7-0")).resolve("1.note"),
        """
        {"path": "run-7/muons/1.h5", "stream": "muons", "bytes": 1, "sha256": "", "events": [1]}
        """);
    assertThat(Manifest.read(writeManifest(new ArchiveFolder(out))).complete()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"run-7", "run-7/muons"})
  void aRunsOrStreamsFolderOwesItsRunsManifests(String part) throws Exception {
    storeWithNote(new ArchiveFolder(out));
    assertThat(owedIn(out.resolve(part))).containsExactly("block 0 of run 7");
    assertThat(owedIn(Events.marked(out.resolve(part.replace('7', '8'))))).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {".", "kept/latest", "elsewhere"})
  void soDoALinkToItAndAFolderAboveItsArchive(String part) throws Exception {
    storeWithNote(new ArchiveFolder(Events.marked(out.resolve("kept"))));
    Files.createSymbolicLink(out.resolve("kept/latest"), Path.of("run-7"));
    Files.createSymbolicLink(out.resolve("elsewhere"), Path.of("kept/run-7/muons"));
    assertThat(owedIn(out.resolve(part))).containsExactly("block 0 of run 7");
  }

  @Test
  void notesThatAreOutOfSightMayBeOwedToo() throws IOException {
    Files.createSymbolicLink(out.resolve(BlockNotes.FOLDER), out.resolve("absent"));
    assertThatThrownBy(() -> owedIn(out)).hasMessageContaining(BlockNotes.FOLDER);
  }

  private static List<String> owedIn(Path folder) throws IOException, InterruptedException {
    return OwedManifests.of(new Volumes(folder));
  }

  @Test
  void aFileStaysOnceItsNoteHasAppeared() throws IOException {
    ArchiveFolder folder =
        new ArchiveFolder(
            out,
            synced -> {
              if (synced.path().endsWith("7-0")) {
                throw new IOException("Input/output error");
              }
            });
    assertThatThrownBy(() -> storeWithNote(folder)).hasMessageContaining("Input/output error");
    assertThat(out.resolve(Manifest.read(writeManifest(folder)).files().get(0).path())).exists();
  }

  @Test
  void filesWhoseNotesCannotBeWrittenDoNotPileUp() throws IOException {
    Files.createFile(out.resolve(".blocks"));
    assertThatThrownBy(() -> storeWithNote(new ArchiveFolder(out))).hasMessageContaining(".blocks");
    assertThat(out.resolve("run-7/muons")).isEmptyDirectory();
  }

  @Test
  void itIsShippedOnlyAfterFilesThatAnEarlierArchiverLeft() throws IOException {
    ArchiveFolder folder = new ArchiveFolder(out);
    Leaving.begin(storeWithNote(folder));
    Path log = tape.resolve("log");
    Shipper shipper = new Shipper(": {file}; echo {name} >>" + log, Shipper.DEFAULT_TIMEOUT);
    folder.shipWith(shipper);
    writeManifest(folder);
    assertThat(log).doesNotExist();
    assertThat(Mover.shipping(out, shipper).moveAll().files()).isEqualTo(2);
    assertThat(Files.readAllLines(log).get(1)).endsWith(".json");
  }

  @Test
  void itStaysWhileAStreamsFolderIsAway(@TempDir Path volume) throws IOException {
    Path there = Events.marked(volume.resolve("there"));
    Files.createSymbolicLink(Files.createDirectory(out.resolve("run-7")).resolve("muons"), there);
    ArchiveFolder folder = new ArchiveFolder(out);
    storeWithNote(folder);
    writeManifest(folder);
    Path away = Files.move(there, volume.resolve("away"));
    assertThat(Mover.between(out, tape).moveAll())
        .matches(totals -> totals.files() == 0 && totals.failures() > 0);
    Files.move(away, there);
    assertThat(Mover.between(out, tape).moveAll().files()).isEqualTo(2);
  }

  @Test
  void aFolderIsNotEmptyWhileItOwesAManifestThatNoArchiverAttendsTo() throws Exception {
    ArchiveFolder folder = new ArchiveFolder(out);
    storeWithNote(folder);
    Mover mover = Mover.between(out, tape);
    assertThatThrownBy(mover::requireNoManifestsOwed).hasMessageContaining("block 0 of run 7");

    FutureTask<List<String>> owed = new FutureTask<>(() -> owedIn(out));
    new Thread(owed).start();
    while (!owed.isDone()) {
      new BlockNotes(folder).attend();
    }
    assertThat(owed.get()).isEmpty();
  }
}
