package org.evbuf.archive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;

import java.io.IOException;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * What a marked folder knows of those below it: which are volumes of their own, and which runs' and
 * streams' folders are plain ones. It lies beside the marker. Each entry is a file, so that
 * archivers can share it without a lock.
 *
 * @param top the marked folder's real path
 */
record FolderRegister(Path top) {
  static final String FOLDER = ".evbuf-folders";
  private static final String PLAIN = ".plain";
  private static final String VOLUME = ".volume";

  /** The entry that names a folder as a volume. */
  Path volumeEntry(Path folder) {
    return entry(folder, VOLUME);
  }

  private Path entry(Path folder, String kind) {
    return top.resolve(FOLDER)
        .resolve(URLEncoder.encode(top.relativize(folder).toString(), UTF_8) + kind);
  }

  /** If the folder is a volume, its marker's id, which is empty if it was seen without one. */
  Optional<String> volumeAt(Path folder) throws IOException {
    try {
      return Optional.of(Files.readString(volumeEntry(folder)).strip());
    } catch (NoSuchFileException none) {
      return Optional.empty();
    }
  }

  List<Path> volumes() throws IOException {
    List<Path> folders = new ArrayList<>();
    try (DirectoryStream<Path> all = Files.newDirectoryStream(top.resolve(FOLDER), "*" + VOLUME)) {
      for (Path entry : all) {
        String name = String.valueOf(entry.getFileName());
        folders.add(
            top.resolve(URLDecoder.decode(name.substring(0, name.lastIndexOf('.')), UTF_8)));
      }
    } catch (NoSuchFileException none) {
      return List.of();
    } catch (DirectoryIteratorException failure) {
      throw failure.getCause();
    }
    return folders;
  }

  boolean isPlain(Path folder) {
    return Files.exists(entry(folder, PLAIN));
  }

  void addPlain(Path folder) throws IOException {
    Path all = makeFolder();
    Files.write(entry(folder, PLAIN), new byte[0]);
    OpenFolder.force(all);
  }

  void addVolume(Path folder, String markerId) throws IOException {
    Path all = makeFolder();
    Path draft = all.resolve(UUID.randomUUID().toString());
    try {
      Files.writeString(draft, markerId, CREATE_NEW, SYNC);
      shareAsTop(draft, 0666);
      Files.move(draft, volumeEntry(folder), StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(draft);
    }
    OpenFolder.force(all);
  }

  void removeVolume(Path folder) throws IOException {
    if (Files.deleteIfExists(volumeEntry(folder))) {
      OpenFolder.force(top.resolve(FOLDER));
    }
  }

  private Path makeFolder() throws IOException {
    Path all = top.resolve(FOLDER);
    try {
      shareAsTop(Files.createDirectory(all), 03777);
    } catch (FileAlreadyExistsException made) {
      // Whoever made it may have died before its sync.
    }
    OpenFolder.force(top);
    return all;
  }

  /** So that what root has noted doesn't shut the archive's users out. */
  private void shareAsTop(Path made, int modeBits) {
    try {
      Files.setAttribute(made, "unix:mode", (int) Files.getAttribute(top, "unix:mode") & modeBits);
      Files.setAttribute(made, "unix:gid", Files.getAttribute(top, "unix:gid"));
      Files.setAttribute(made, "unix:uid", Files.getAttribute(top, "unix:uid"));
    } catch (IOException notRoot) {
      // Others can't give a file away, and needn't.
    }
  }
}
