package muster.hub.transfer;

import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import muster.api.DeviceClaims;
import muster.client.read.ApiException;
import muster.hub.api.Disclosure;
import muster.hub.api.Reply;
import muster.hub.api.Request;
import muster.hub.api.Role;
import muster.hub.api.Route;

/** An export takes the claims of the devices that were let in, and its ingest brings them back. */
public record DeviceRoutes(Supplier<DeviceClaims> admitted, Consumer<DeviceClaims> admit) {
  public List<Route> routes() {
    return List.of(
        Route.get(
                DeviceClaims.PATH,
                Role.AUDIT,
                Set.of(),
                _ -> Reply.binary(admitted.get().toBytes()))
            .disclosing(Disclosure.NO_RECORDS),
        Route.post(DeviceClaims.PATH, Role.ADMIN, Set.of(), this::take)
            .disclosing(Disclosure.NO_RECORDS));
  }

  private Reply take(Request request) throws ApiException {
    admit.accept(request.body("a list of devices", DeviceClaims::read));
    return Reply.binary(new byte[0]);
  }
}
