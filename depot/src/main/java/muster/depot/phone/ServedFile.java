package muster.depot.phone;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.DigestInputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** A file for phones, with the hash by which OpenRosa tells them that it has changed. */
record ServedFile(Content content, String hash) {
  interface Content {
    InputStream open() throws IOException;
  }

  static ServedFile of(Content content) throws IOException {
    try (var in = new DigestInputStream(content.open(), MessageDigest.getInstance("MD5"))) {
      in.transferTo(OutputStream.nullOutputStream());
      return new ServedFile(
          content, "md5:" + HexFormat.of().formatHex(in.getMessageDigest().digest()));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
