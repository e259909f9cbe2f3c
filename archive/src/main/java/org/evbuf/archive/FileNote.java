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

/**
 * What a manifest needs of a file. It stays in the folder when the file is moved or shipped.
 *
 * @param path within the archive
 */
record FileNote(String path, String stream, long bytes, String sha256, List<Long> events) {
  /** {@code draft} has the bytes of the batch's file. */
  static FileNote of(Path name, Batch batch, Path draft) throws IOException {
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
        batch.events().stream().map(event -> event.grant().event()).toList());
  }
}
