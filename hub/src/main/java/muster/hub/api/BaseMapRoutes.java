package muster.hub.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import muster.client.read.ApiException;
import muster.io.disk.BoundedFile;

/** The base layer of the console's map, which an operator may put in the hub's {@code map/}. */
final class BaseMapRoutes {
  private static final int MAX_ZOOM = 22;

  /** {@code zooms} are the levels that have tiles. */
  private record Layers(boolean outlines, List<Integer> zooms, String credit) {}

  private final Path outlines;
  private final Path tiles;
  private final Path credit;

  BaseMapRoutes(Path hubFolder) {
    outlines = hubFolder.resolve("map/outlines.geojson");
    tiles = hubFolder.resolve("map/tiles");
    credit = hubFolder.resolve("map/credit.txt");
  }

  List<Route> routes() {
    return Stream.of(
            Route.get("/v1/map", Role.READ, Set.of(), _ -> Reply.json(layers())),
            Route.get("/v1/map/outlines", Role.READ, Set.of(), _ -> file(outlines, Reply.GEO_JSON)),
            Route.get("/v1/map/tile", Role.READ, Set.of("z", "x", "y"), this::tile))
        .map(route -> route.disclosing(Disclosure.NO_RECORDS))
        .toList();
  }

  private Layers layers() throws IOException {
    return new Layers(
        Files.isRegularFile(outlines),
        IntStream.rangeClosed(0, MAX_ZOOM)
            .filter(zoom -> Files.isDirectory(tiles.resolve(Integer.toString(zoom))))
            .boxed()
            .toList(),
        Files.isRegularFile(credit)
            ? new String(BoundedFile.read(credit, BoundedFile.SMALL_BYTES), UTF_8).strip()
            : "");
  }

  private Reply tile(Request request) throws IOException {
    String name =
        request.requiredNumber("z", MAX_ZOOM)
            + "/"
            + request.requiredNumber("x", 1 << MAX_ZOOM)
            + "/"
            + request.requiredNumber("y", 1 << MAX_ZOOM);
    boolean png = Files.exists(tiles.resolve(name + ".png"));
    Path tile = existing(tiles.resolve(name + (png ? ".png" : ".jpg")));
    return new Reply.Whole(
        200, png ? "image/png" : "image/jpeg", BoundedFile.read(tile, BoundedFile.SMALL_BYTES));
  }

  private static Reply file(Path file, String type) throws ApiException {
    Path found = existing(file);
    return new Reply.Streamed(type, null, out -> Files.copy(found, out));
  }

  private static Path existing(Path file) throws ApiException {
    if (!Files.isRegularFile(file)) {
      throw new ApiException(404, "This hub's map folder has no such file.");
    }
    return file;
  }
}
