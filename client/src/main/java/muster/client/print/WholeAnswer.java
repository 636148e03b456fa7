package muster.client.print;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.util.Objects;
import muster.client.read.ApiException;
import muster.client.read.Question;
import muster.client.read.ReadOptions;
import muster.client.read.Reading;
import org.jspecify.annotations.Nullable;

/** The pages of one answer, all at the first one's frontier. */
public final class WholeAnswer {
  private final PageSource source;
  private final Question question;
  private final Reading first;
  private @Nullable Reading last;

  public WholeAnswer(PageSource source, Question question, Reading first) {
    this.source = source;
    this.question = question;
    this.first = first;
  }

  /** Null after the last. */
  public @Nullable Reading nextPage() throws IOException {
    String cursor = last == null ? null : last.cursor();
    if (last != null && cursor == null) {
      return null;
    }
    Reading page =
        cursor == null ? first : source.query(question.withCursor(cursor), ReadOptions.RECENT);
    if (!Objects.equals(rootOf(first), rootOf(page))) {
      throw new ApiException(
          HttpURLConnection.HTTP_CONFLICT,
          "The hub withdrew its proof part-way through the answer. Ask again, or ask another hub.");
    }
    last = page;
    return page;
  }

  /** A result of that page, with the candidates that the page had left out. */
  public JsonNode filledIn(JsonNode listed, Reading page) throws IOException {
    JsonNode result =
        question.subject() instanceof Question.ContestedKeys
            ? OmittedCandidates.wholeValue(listed, page, source, question.blobs())
            : listed;
    OmittedCandidates.fill(result, page, source, question.blobs());
    return result;
  }

  /** Not the proof, since another hub may go on at the same frontier. */
  private static @Nullable String rootOf(Reading page) {
    return page.evidence() == null ? null : page.root();
  }
}
