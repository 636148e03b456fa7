package muster.client.read;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.UUID;
import muster.api.ApiJson;
import muster.io.disk.BoundedFile;
import org.jspecify.annotations.Nullable;

/**
 * Where a hub's API is and how to get in: the content of {@code api.json}.
 *
 * @param url empty if there is a {@code cluster}
 * @param certificate the PEM certificate to trust for an https URL; without it, the JDK's roots
 * @param home the name of the cluster's hub to ask first; without it, any
 * @param cluster the hubs at which a cluster token may be used, in place of the one at a URL
 */
public record ApiAccess(
    @JsonInclude(JsonInclude.Include.NON_EMPTY) String url,
    String token,
    @Nullable String certificate,
    @Nullable String home,
    @Nullable ClusterHubs cluster) {
  public static final String FILE_NAME = "api.json";

  /** For one hub. */
  public ApiAccess(String url, String token, @Nullable String certificate) {
    this(url, token, certificate, null, null);
  }

  /** Reads a hub folder's {@code api.json}, or a file like it. */
  public static ApiAccess read(Path hub) throws IOException {
    Path file = fileAt(hub);
    JsonNode json;
    try {
      json = ApiJson.MAPPER.readTree(BoundedFile.read(file, BoundedFile.SMALL_BYTES));
    } catch (NoSuchFileException e) {
      throw new IOException(
          file
              + " does not exist. Name a running hub's folder or a copy of its api.json;"
              + " `muster up` or `muster hub` starts a hub.",
          e);
    } catch (AccessDeniedException e) {
      throw new IOException(
          "No permission to read "
              + file
              + ". Give it to the user who runs this, which for a service is muster.",
          e);
    } catch (JsonProcessingException e) {
      throw new IOException(file + " is not JSON. Name a hub's folder or its api.json.", e);
    }
    if (json.hasNonNull("cluster") && !json.has("url")) {
      try {
        ClusterHubs hubs = ApiJson.MAPPER.treeToValue(json.get("cluster"), ClusterHubs.class);
        return new ApiAccess(
            "", json.path("token").asText(), null, json.path("home").textValue(), hubs);
      } catch (JsonProcessingException e) {
        throw new IOException(
            "The list of hubs in " + file + " is damaged. Copy the file again.", e);
      }
    }
    String url = json.path("url").asText("");
    if (!url.matches("https?://[^\\s/?#]+(/[^\\s?#]*)?") || !json.path("token").isTextual()) {
      throw new IOException(
          file + " needs an http or https \"url\" and a \"token\", as in a hub's api.json.");
    }
    return new ApiAccess(
        url.replaceAll("/+$", ""),
        json.path("token").asText(),
        json.path("certificate").textValue());
  }

  /** Notes other hubs in the file, unless it cannot be written, or would change its owners. */
  static void update(Path hub, ClusterHubs hubs) {
    try {
      Path file = fileAt(hub).toRealPath();
      ApiAccess old = read(file);
      if (old.cluster == null || !old.cluster.id().equals(hubs.id()) || !Files.isWritable(file)) {
        return;
      }
      Path draft = file.resolveSibling("." + UUID.randomUUID() + ".draft");
      try {
        Files.copy(file, draft, StandardCopyOption.COPY_ATTRIBUTES);
        if (!ownersOf(draft).equals(ownersOf(file))) {
          return;
        }
        byte[] json =
            ApiJson.MAPPER
                .writerWithDefaultPrettyPrinter()
                .writeValueAsBytes(new ApiAccess("", old.token, null, old.home, hubs));
        Files.write(draft, json, StandardOpenOption.TRUNCATE_EXISTING, StandardOpenOption.SYNC);
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
      } finally {
        Files.deleteIfExists(draft);
      }
    } catch (IOException _) {
      // The next client learns the hubs again.
    }
  }

  private static Map<String, Object> ownersOf(Path file) throws IOException {
    boolean hasGroup = file.getFileSystem().supportedFileAttributeViews().contains("posix");
    return Files.readAttributes(file, hasGroup ? "posix:owner,group" : "owner:owner");
  }

  ApiAccess orHome(@Nullable String other) {
    return home != null || cluster == null
        ? this
        : new ApiAccess(url, token, certificate, other, cluster);
  }

  /** Whether a client of the other does for this one too, since it follows the hubs by itself. */
  public boolean isLike(ApiAccess other) {
    return equals(new ApiAccess(other.url, other.token, other.certificate, other.home, cluster));
  }

  private static Path fileAt(Path hub) {
    return Files.isDirectory(hub) ? hub.resolve(FILE_NAME) : hub;
  }

  /** Opens the console. The token is in the fragment, which a browser never sends. */
  public String consoleLink() {
    return url + "/#token=" + token;
  }

  @Override
  public String toString() {
    return cluster == null ? url : "cluster " + cluster.id();
  }
}
