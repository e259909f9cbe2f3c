package org.evbuf.archive;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import org.evbuf.protocol.ClusterMap;
import org.evbuf.protocol.Provenance;
import org.jspecify.annotations.Nullable;

/**
 * What a manifest needs of a file. It stays in the folder when the file is moved or shipped.
 *
 * @param path within the archive
 * @param origin see {@link #originOf}; notes from before 0.15.0 have none
 * @param runIdentity as in the file; notes from before 0.17.0 have none
 */
record FileNote(
    String path,
    String stream,
    long bytes,
    String sha256,
    List<Long> events,
    @Nullable String origin,
    String runIdentity) {
  FileNote {
    runIdentity =
        Objects.requireNonNullElse(runIdentity, Provenance.nameOf(Provenance.NO_IDENTITY));
  }

  /** A ledger counts only what its cluster has archived, within one lineage of that. */
  static String originOf(ClusterMap map) {
    return ClusterMap.nameOf(map.clusterId()) + "/" + map.lineage().id();
  }

  boolean isFrom(String wanted) {
    return origin == null || origin.equals(wanted);
  }

  /** {@code draft} has the bytes of the batch's file. */
  static FileNote of(Path name, Batch batch, Path draft, String origin) throws IOException {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException impossible) {
      throw new IllegalStateException(impossible);
    }
    long bytes = Files.copy(draft, new DigestOutputStream(OutputStream.nullOutputStream(), digest));
    return new FileNote(
        name.toString(),
        batch.key().stream(),
        bytes,
        HexFormat.of().formatHex(digest.digest()),
        batch.events().stream().map(event -> event.grant().event()).toList(),
        origin,
        Provenance.nameOf(batch.key().runIdentity()));
  }
}
