package muster.hub.read;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonSerializable;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.jsontype.TypeSerializer;
import java.io.IOException;
import muster.api.print.ResultJson;
import muster.proof.merge.Content;
import muster.proof.merge.Report;
import muster.proof.merge.Result;

/** A result that becomes JSON only when it is sent, so that a table need not parse it again. */
record DeferredJson(ResultJson render, Result result) implements JsonSerializable {
  /** A larger value takes much memory to render, which {@link Answerer} must ration. */
  private static final int MAX_VALUE_BYTES = 16 << 10;

  static boolean suits(Result result) {
    return switch (result) {
      case Result.Sum _ -> true;
      case Result.Latest latest ->
          latest.candidates().stream().allMatch(one -> isSmallAndClear(one.content()));
      case Result.Log log -> log.reports().stream().allMatch(DeferredJson::suits);
      case Report report -> isSmallAndClear(report.content());
      case Result.Doubt _ -> false;
    };
  }

  @Override
  public void serialize(JsonGenerator out, SerializerProvider provider) throws IOException {
    new WrittenJson(render.utf8(result)).serialize(out, provider);
  }

  @Override
  public void serializeWithType(JsonGenerator out, SerializerProvider provider, TypeSerializer type)
      throws IOException {
    serialize(out, provider);
  }

  /** {@link ErasableResults} looks only at what is text already. */
  private static boolean isSmallAndClear(Content content) {
    return content.value().length() <= MAX_VALUE_BYTES && content.protection() == null;
  }
}
