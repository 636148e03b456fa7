package muster.hub.api;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The console's files, which hold no data and so need no token, and the API's description. */
final class StaticRoutes {
  private StaticRoutes() {}

  static List<Route> routes() {
    return Stream.concat(
            ConsoleFiles.ALL.stream().map(file -> route(file, Role.ANYONE)),
            Stream.of(route(new ConsoleFiles.File("/v1/openapi.json", "openapi.json"), Role.READ)))
        .toList();
  }

  private static Route route(ConsoleFiles.File file, Role role) {
    return Route.get(
            file.path(), role, Set.of(), _ -> new Reply.Whole(200, file.type(), file.read()))
        .disclosing(Disclosure.NO_RECORDS);
  }
}
