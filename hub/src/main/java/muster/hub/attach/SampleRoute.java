package muster.hub.attach;

import java.util.Objects;
import java.util.Set;
import muster.client.read.ApiException;
import muster.client.read.Availability;
import muster.hub.api.Disclosure;
import muster.hub.api.Reply;
import muster.hub.api.Request;
import muster.hub.api.Role;
import muster.hub.api.Route;
import muster.hub.sample.Sampler;
import muster.protocol.sample.StoppingRule;
import muster.protocol.sample.Survey;

/** The one read that makes a hub send messages, which is why it needs the role of an auditor. */
public final class SampleRoute {
  private SampleRoute() {}

  public static Route of(Sampler sampler, AttachmentSampler attachments) {
    return Route.get(
            "/v1/sample",
            Role.AUDIT,
            Set.of("unit", "stripes"),
            request ->
                Reply.json(
                    sampler
                        .sample(request.text("unit"), stripes(request))
                        .with(
                            attachments.sample(request.text("unit"), stripes(request)),
                            StoppingRule.DEFAULT.target())))
        .disclosing(Disclosure.NO_RECORDS);
  }

  private static int stripes(Request request) throws ApiException {
    long stripes =
        Objects.requireNonNullElse(
            request.number("stripes", Survey.MAX_STRIPES), (long) Availability.DEFAULT_STRIPES);
    if (stripes == 0) {
      throw ApiException.badRequest("stripes must be at least 1.");
    }
    return (int) stripes;
  }
}
