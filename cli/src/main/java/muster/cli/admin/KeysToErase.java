package muster.cli.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import muster.api.ApiJson;
import muster.cli.shell.CommandFailure;
import muster.cli.source.Replaceable;
import muster.client.input.NewFile;
import muster.proof.codec.MalformedException;
import muster.proof.codec.Utf8Text;
import muster.proof.merge.Spelling;
import muster.proof.roster.ErasedKey;
import muster.proof.roster.RosterChange;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that name keys of kinds: on the command line, and in requests. */
final class KeysToErase {
  private static final int MAX_REQUEST_BYTES = 16 << 20;

  @Option(names = "--kind", paramLabel = "KIND", description = "An erasable or sealed kind.")
  @Nullable String kind;

  @Option(names = "--key", paramLabel = "KEY", description = "A key of that kind. May be repeated.")
  private List<String> keys = new ArrayList<>();

  @Option(
      names = "--request",
      paramLabel = "FILE",
      description = "The keys in a request, which has a line of JSON for each. May be repeated.")
  private List<Path> requests = new ArrayList<>();

  /** One line of a request. */
  record Named(String kind, String key) {
    Named folded() {
      return new Named(Spelling.fold(kind), Spelling.fold(key));
    }

    ErasedKey hashed() {
      return ErasedKey.of(kind, key);
    }

    @Override
    public String toString() {
      return kind + ":" + key;
    }
  }

  boolean hasBareKind() {
    return kind != null && keys.isEmpty();
  }

  List<Named> all() throws IOException {
    Set<Named> all = new LinkedHashSet<>();
    for (String key : keys) {
      if (kind == null) {
        throw CommandFailure.badInput("--key needs --kind.", "");
      }
      all.add(new Named(kind, key));
    }
    for (Path request : requests) {
      all.addAll(read(request));
    }
    if (all.size() > RosterChange.Erase.MAX_KEYS) {
      throw CommandFailure.badInput(
          "One order can erase at most %,d keys.".formatted(RosterChange.Erase.MAX_KEYS),
          "Split the request, or use --keep.");
    }
    return List.copyOf(all);
  }

  static void write(Path request, List<Named> all) throws IOException {
    Replaceable.ERASURE_REQUEST.require(request);
    try (NewFile file = new NewFile(request)) {
      for (Named each : all) {
        file.out().write((ApiJson.MAPPER.writeValueAsString(each) + "\n").getBytes(UTF_8));
      }
      file.commit();
    }
  }

  private static List<Named> read(Path request) throws IOException {
    if (!Files.isRegularFile(request) || Files.size(request) > MAX_REQUEST_BYTES) {
      throw notARequest(request, "it is no file of at most 16 MiB");
    }
    List<Named> all = new ArrayList<>();
    try (MappingIterator<JsonNode> lines =
        ApiJson.MAPPER
            .readerFor(JsonNode.class)
            .readValues(Utf8Text.decode(Files.readAllBytes(request)))) {
      while (lines.hasNextValue()) {
        JsonNode line = lines.nextValue();
        if (line.size() != 2 || !line.path("kind").isTextual() || !line.path("key").isTextual()) {
          throw notARequest(request, "item " + (all.size() + 1) + " is not just a kind and a key");
        }
        all.add(new Named(line.path("kind").asText(), line.path("key").asText()));
      }
    } catch (MalformedException e) {
      throw notARequest(request, String.valueOf(e.getMessage()));
    } catch (JsonProcessingException _) {
      throw notARequest(request, "item " + (all.size() + 1) + " is not JSON");
    }
    if (all.isEmpty()) {
      throw notARequest(request, "it is empty");
    }
    return all;
  }

  private static CommandFailure notARequest(Path file, String why) {
    return CommandFailure.badInput(
        file + " is no request to erase: " + why + ".",
        "Each line must be like {\"kind\": \"casualty\", \"key\": \"C-17\"}.");
  }
}
