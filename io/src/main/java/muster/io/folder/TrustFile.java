package muster.io.folder;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.io.disk.BadFolderException;
import muster.proof.check.Trust;
import muster.proof.crypto.Hash;
import muster.proof.log.Entry;
import muster.proof.log.UnitId;

/**
 * {@code trust.json}: the cluster id, which is all that an outside checker has to be given, and
 * perhaps a pinned roster.
 */
public final class TrustFile {
  public static final String NAME = "trust.json";

  private static final int VERSION = 1;

  /**
   * A program that knows no pins then refuses the file, where it would pass what the pin forbids.
   */
  private static final int PINNED_VERSION = 2;

  private static final String HASH = "[0-9a-f]{64}";
  private static final int MAX_BYTES = 4096;
  private static final ObjectMapper JSON = new ObjectMapper();

  private TrustFile() {}

  /** The cluster id in the file. */
  public static Hash read(Path file) throws IOException {
    return readTrust(file).cluster();
  }

  /** Whether there is such a file, and it is for this cluster. */
  static boolean names(Path file, Hash cluster) throws IOException {
    try {
      return read(file).equals(cluster);
    } catch (BadFolderException _) {
      return false;
    }
  }

  public static Trust readTrust(Path file) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw unusable(file, "is not a file");
    }
    JsonNode trust;
    try (InputStream in = Files.newInputStream(file)) {
      trust = JSON.readTree(in.readNBytes(MAX_BYTES));
    } catch (JsonProcessingException _) {
      throw unusable(file, "is not a trust file");
    }
    String cluster = trust.path("cluster").asText();
    int version = trust.path("version").intValue();
    if ((version != VERSION && version != PINNED_VERSION) || !cluster.matches(HASH)) {
      throw unusable(file, "is not a trust file of version " + VERSION + " or " + PINNED_VERSION);
    }
    JsonNode pin = trust.path("roster");
    if (version == VERSION && pin.isMissingNode()) {
      return new Trust(Hash.fromHex(cluster), null);
    }
    JsonNode size = pin.path("size");
    String root = pin.path("root").asText();
    if (!size.isInt() || size.intValue() < 1 || !root.matches(HASH)) {
      throw unusable(file, "pins a roster, but not as {\"size\": RECORDS, \"root\": HEX}");
    }
    String hubs = pin.path("hubs").asText();
    return new Trust(
        Hash.fromHex(cluster),
        new Entry(UnitId.ROSTER, size.intValue(), Hash.fromHex(root)),
        hubs.matches(HASH) ? Hash.fromHex(hubs) : null);
  }

  /** The content of the file for a cluster. */
  public static byte[] encode(Hash cluster) {
    return encode(new Trust(cluster, null));
  }

  public static byte[] encode(Trust trust) {
    Entry pin = trust.roster();
    ObjectNode json =
        JSON.createObjectNode()
            .put("version", pin == null ? VERSION : PINNED_VERSION)
            .put("cluster", trust.cluster().hex());
    if (pin != null) {
      json.putObject("roster").put("size", pin.size()).put("root", pin.root().hex());
    }
    Hash hubs = trust.hubs();
    if (hubs != null) {
      json.withObjectProperty("roster").put("hubs", hubs.hex());
    }
    return (json + "\n").getBytes(UTF_8);
  }

  private static BadFolderException unusable(Path file, String problem) {
    return new BadFolderException(
        file + " " + problem + ".", "Use a copy of the trust.json that the cluster was made with.");
  }
}
