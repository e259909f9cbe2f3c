package org.evbuf.protocol.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.evbuf.protocol.Role;

/** Changes a folder that holds a whole set of credentials. Needs Bouncy Castle's bcpkix. */
public final class CredentialsFolder {
  /** The authority's key, which only adding or renewing a host needs. */
  public static final String CA_KEY_FILE = "ca.key";

  private static final Duration COARSEST_FILE_TIME = Duration.ofSeconds(2);

  private CredentialsFolder() {}

  /**
   * Gives hosts new certificates, whether or not they had one, and returns their files.
   *
   * @param hosts as for {@link Credentials#generate}
   */
  public static List<Path> addHosts(Path folder, List<String> hosts) throws IOException {
    Keyring keyring = keyringsIn(folder).get(0);
    Path keyFile = folder.resolve(CA_KEY_FILE);
    if (!Files.exists(keyFile)) {
      throw new IOException(
          ("signing for a host needs %s. A set from 0.5.0 has none, so replace it first:"
                  + " evbuf credentials --replace %s --out NEW_DIR")
              .formatted(keyFile, folder));
    }
    List<Path> files = new ArrayList<>();
    for (Map.Entry<String, Issuer.Host> host :
        Issuer.forHosts(keyring, keyFile, hosts).entrySet()) {
      Path file = HostKeys.fileOf(folder, host.getKey());
      overwrite(file, host.getValue().pem());
      overwrite(HostKeys.trustFileOf(folder, host.getKey()), host.getValue().trustPem());
      files.add(file);
    }
    return files;
  }

  private static void overwrite(Path file, String text) throws IOException {
    Instant replaced = lastChangeOf(file);
    write(file, text);
    dateAfter(replaced, file);
  }

  /** Writes the same set with the roles that it lacks. Its old files work beside the new ones. */
  static void addRoles(Path oldFolder, Path folder) throws IOException {
    List<Keyring> old = keyringsIn(oldFolder);
    if (old.size() == Role.values().length) {
      throw new IOException(oldFolder + " needs no upgrade: its set has every role");
    }
    Map<Path, String> files =
        filesOf(folder, List.of(Issuer.withAllRoles(old)), hostFilesIn(oldFolder));
    if (Files.exists(oldFolder.resolve(CA_KEY_FILE))) {
      files.put(folder.resolve(CA_KEY_FILE), Files.readString(oldFolder.resolve(CA_KEY_FILE)));
    }
    writeNew(files);
  }

  /** A host that was last signed for by 0.16.0 or earlier has no file of trust. */
  private static Map<String, Issuer.Host> hostFilesIn(Path folder) throws IOException {
    Map<String, Issuer.Host> hosts = new LinkedHashMap<>();
    for (Path file : HostKeys.filesIn(folder)) {
      String name = HostKeys.namesIn(file).get(0);
      Path trust = HostKeys.trustFileOf(folder, name);
      hosts.put(
          name,
          new Issuer.Host(
              Files.readString(file), Files.exists(trust) ? Files.readString(trust) : ""));
    }
    return hosts;
  }

  /** The hosts of one set, whose files of trust also take their keys of another. */
  private static Map<String, Issuer.Host> alsoTrusting(
      Map<String, Issuer.Host> used, Map<String, Issuer.Host> accepted) {
    Map<String, Issuer.Host> hosts = new LinkedHashMap<>(used);
    accepted.forEach(
        (name, other) ->
            hosts.computeIfPresent(
                name,
                (same, own) -> new Issuer.Host(own.pem(), own.trustPem() + other.trustPem())));
    return hosts;
  }

  /** Each host that has a file in the folder, with its names joined by {@code +}. */
  public static List<String> hostsIn(Path folder) throws IOException {
    List<String> hosts = new ArrayList<>();
    for (Path file : HostKeys.filesIn(folder)) {
      hosts.add(String.join("+", HostKeys.namesIn(file)));
    }
    return hosts;
  }

  /**
   * Makes a new set, and the folders {@code 1}, {@code 2} and {@code 3} that lead to it. Programs
   * that hold the files of neighbouring steps work together, so each step may spread in any order.
   *
   * <ol>
   *   <li>Both sets are accepted, and the old one is used.
   *   <li>Both are accepted, and the new one is used.
   *   <li>The new set alone.
   * </ol>
   *
   * @param hosts if empty, those of the old set
   */
  public static List<Path> replace(Path oldFolder, Path folder, List<String> hosts)
      throws IOException {
    List<Keyring> old = keyringsIn(oldFolder);
    Map<String, Issuer.Host> oldHosts = hostFilesIn(oldFolder);
    Issuer.Issued set =
        Issuer.issue(
            old.get(0).tls(),
            hosts.isEmpty() ? hostsIn(oldFolder) : hosts,
            role -> Issuer.newPassword());
    List<Path> steps = List.of(folder.resolve("1"), folder.resolve("2"), folder.resolve("3"));
    Map<Path, String> files =
        filesOf(steps.get(0), List.of(old, set.keyrings()), alsoTrusting(oldHosts, set.hosts()));
    files.putAll(
        filesOf(steps.get(1), List.of(set.keyrings(), old), alsoTrusting(set.hosts(), oldHosts)));
    files.putAll(filesOf(steps.get(2), set));
    writeNew(files);
    Path previous = oldFolder;
    for (Path step : steps) {
      for (Path file : files.keySet()) {
        if (file.startsWith(step)) {
          dateAfter(lastChangeOf(previous.resolve(step.relativize(file))), file);
        }
      }
      previous = step;
    }
    return steps;
  }

  /**
   * A file often has the size of the one that it replaces. So rsync and its like would pass it
   * over, if its time weren't clearly later.
   */
  private static void dateAfter(Instant replaced, Path file) throws IOException {
    FileTime earliest = FileTime.from(replaced.plus(COARSEST_FILE_TIME));
    if (Files.getLastModifiedTime(file).compareTo(earliest) < 0) {
      Files.setLastModifiedTime(file, earliest);
    }
  }

  /** A file that doesn't exist counts as very old. */
  private static Instant lastChangeOf(Path file) {
    return Instant.ofEpochMilli(file.toFile().lastModified());
  }

  static void create(Path folder, Issuer.Issued set) throws IOException {
    writeNew(filesOf(folder, set));
  }

  /** Those of all the set's roles, by ordinal. */
  private static List<Keyring> keyringsIn(Path folder) throws IOException {
    List<Keyring> keyrings = new ArrayList<>();
    for (Role role : Keyring.read(Credentials.fileOf(folder, Role.NODE)).roles()) {
      Path file = Credentials.fileOf(folder, role);
      List<Keyring> held = Keyring.readAll(file);
      if (held.size() > 1) {
        throw new IOException(folder + " is a step on the way to a new set: name step 3's folder");
      }
      keyrings.add(held.get(0));
      if (held.get(0).role() != role || held.get(0).setId() != keyrings.get(0).setId()) {
        throw new IOException("%s is not the %s file of the folder's set".formatted(file, role));
      }
    }
    return keyrings;
  }

  private static Map<Path, String> filesOf(Path folder, Issuer.Issued set) {
    Map<Path, String> files = filesOf(folder, List.of(set.keyrings()), set.hosts());
    files.put(folder.resolve(CA_KEY_FILE), set.caKeyPem());
    return files;
  }

  /** A role uses the first of the sets that has it. */
  private static Map<Path, String> filesOf(
      Path folder, List<List<Keyring>> sets, Map<String, Issuer.Host> hosts) {
    Map<Path, String> files = new LinkedHashMap<>();
    for (Role role : Role.values()) {
      List<Keyring> own =
          sets.stream().flatMap(List::stream).filter(keyring -> keyring.role() == role).toList();
      files.put(Credentials.fileOf(folder, role), Keyring.textOf(own));
      files.put(Credentials.passwordFileOf(folder, role), own.get(0).password() + "\n");
    }
    files.put(
        folder.resolve(Credentials.CA_FILE),
        Keyring.caPemOf(sets.stream().map(set -> set.get(0)).toList()));
    hosts.forEach(
        (name, host) -> {
          files.put(HostKeys.fileOf(folder, name), host.pem());
          if (!host.trustPem().isEmpty()) {
            files.put(HostKeys.trustFileOf(folder, name), host.trustPem());
          }
        });
    return files;
  }

  private static void writeNew(Map<Path, String> files) throws IOException {
    for (Path file : files.keySet()) {
      if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
        throw new FileAlreadyExistsException(
            file.toString(), null, "it exists, and new credentials need a folder of their own");
      }
    }
    for (Map.Entry<Path, String> file : files.entrySet()) {
      write(file.getKey(), file.getValue());
    }
  }

  private static void write(Path file, String text) throws IOException {
    if (HostKeys.isPublic(file)) {
      DurableFiles.writePublic(file, text.getBytes(UTF_8));
    } else {
      DurableFiles.writeSecret(file, text.getBytes(UTF_8));
    }
  }
}
