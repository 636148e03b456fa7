package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import muster.api.ApiJson;
import muster.cli.shell.CommandFailure;
import muster.proof.codec.MalformedException;
import muster.proof.crypto.VerifyingKey;

/** The file in which a node's public key travels to the authority. */
final class KeyRequest {
  private static final int VERSION = 1;
  private static final int MAX_BYTES = 4096;

  private KeyRequest() {}

  static byte[] encode(VerifyingKey key) {
    ObjectNode json = ApiJson.MAPPER.createObjectNode();
    return (json.put("version", VERSION).put("public_key", key.hex()) + "\n").getBytes(UTF_8);
  }

  static VerifyingKey read(Path file) throws IOException {
    CommandFailure unusable =
        CommandFailure.badInput(
            file + " is not a request.", "Name the file that `muster keygen DIR -o` wrote.");
    if (!Files.isRegularFile(file) || Files.size(file) > MAX_BYTES) {
      throw unusable;
    }
    try {
      JsonNode json = ApiJson.MAPPER.readTree(Files.readAllBytes(file));
      if (json.path("version").intValue() != VERSION) {
        throw unusable;
      }
      return VerifyingKey.fromHex(json.path("public_key").asText());
    } catch (JsonProcessingException | MalformedException _) {
      throw unusable;
    }
  }
}
