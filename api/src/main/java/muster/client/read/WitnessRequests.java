package muster.client.read;

import static muster.client.read.HubReplies.NOT_A_HUB;
import static muster.client.read.HubReplies.json;
import static muster.client.read.HubReplies.whole;

import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import muster.proof.codec.Decoder;
import muster.proof.codec.Encoder;
import muster.proof.codec.MalformedException;
import muster.proof.file.Answers;
import muster.proof.file.ProofFile;
import muster.proof.file.ShortProof;
import muster.proof.log.Frontier;
import org.jspecify.annotations.Nullable;

/** Asks for answers that other hubs sign too. {@link HubClient} says what each call gives. */
record WitnessRequests(ReadConnection connection) {
  ConfirmationReply confirm(ProofFile file, Duration wait, boolean withNewest) throws IOException {
    Map<String, @Nullable Object> parameters = new LinkedHashMap<>();
    parameters.put("proof", file.proof().hash().hex());
    parameters.put("wait_ms", wait.toMillis());
    parameters.put("newest", withNewest ? "true" : null);
    byte[] body = Encoder.bytesOf(Answers.of(file.reads())::write);
    return connection.atMakerOf(
        file.proof().hash().hex(),
        hub -> json(hub.open("/v1/confirm", parameters, body, wait), ConfirmationReply.class));
  }

  ShortProof shorten(List<Evidence> readings, Duration wait) throws IOException {
    Answers answers = Answers.of(readings.stream().map(Evidence::attested).toList());
    byte[] body = Encoder.bytesOf(answers::write);
    Map<String, @Nullable Object> parameters =
        Map.of("proof", readings.getFirst().proofHash(), "wait_ms", wait.toMillis());
    ShortProof proof =
        ShortProof.fromBytes(
            connection.atMakerOf(
                readings.getFirst().proofHash(),
                hub -> whole(hub.open("/v1/shorten", parameters, body, wait))));
    MalformedException.require(
        Answers.hashing(proof.queries(), proof.answers()).equals(answers),
        "its short proof is of other answers");
    return proof;
  }

  ShortReply proveShort(
      ShortRequest request, ReadOptions options, Duration wait, ReadRequests reads)
      throws IOException {
    // Several hubs may be asked at once, and the winner is known by its label's evidence.
    Map<Optional<Evidence>, ShortReply.Outcome> outcomes = new ConcurrentHashMap<>();
    Reading label =
        connection.read(
            options.withConfirmable(true),
            null,
            (hub, asked) -> {
              if (!asked.confirmable()) {
                return reads.prove(hub, asked);
              }
              ShortReply reply = ReadRequests.proveShort(hub, request, asked, wait);
              outcomes.put(Optional.ofNullable(reply.label().evidence()), reply.outcome());
              return reply.label();
            });
    return new ShortReply(
        label,
        outcomes.getOrDefault(
            Optional.ofNullable(label.evidence()), new ShortReply.Unproved(NOT_A_HUB, false)));
  }

  Frontier frontierOf(ShortProof proof) throws IOException {
    byte[] body = proof.withoutAnswers().toBytes();
    Frontier frontier =
        Decoder.whole(
            whole(connection.open("/v1/frontier", Map.of(), body, Duration.ZERO)), Frontier::read);
    MalformedException.require(
        !frontier.entries().isEmpty() && frontier.root().equals(proof.stateRoot()),
        "the hub gave another frontier than the proof's");
    return frontier;
  }
}
