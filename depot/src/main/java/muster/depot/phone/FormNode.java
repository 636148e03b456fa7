package muster.depot.phone;

import static muster.proof.codec.MalformedException.require;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import muster.api.ApiJson;
import org.jspecify.annotations.Nullable;
import org.w3c.dom.Element;

/**
 * A filled form, or one of its groups or answers. It has only what the blank form has, and finds a
 * child by name with no search, so no form takes longer to read than its size warrants.
 */
final class FormNode {
  private static final Pattern NUMBER =
      Pattern.compile("-?\\d{1,100}(\\.\\d{1,100})?([eE]-?\\d{1,2})?");

  /** An answer that starts so names one of the blank form's own media, which no phone sends. */
  private static final String FORM_MEDIA = "jr://";

  private final XForm form;
  private final @Nullable FormNode parent;
  private final String path;
  private final String text;

  /** A phone takes even a space for a required answer. */
  private final boolean isTyped;

  private final Map<String, List<FormNode>> children = new LinkedHashMap<>();

  FormNode(XForm form, Element filled) {
    this(form, null, "", filled);
  }

  private FormNode(XForm form, @Nullable FormNode parent, String path, Element element) {
    this.form = form;
    this.parent = parent;
    this.path = path;
    List<Element> inner = Xml.children(element);
    String typed = inner.isEmpty() ? element.getTextContent() : "";
    text = typed.strip();
    isTyped = !typed.isEmpty();
    for (Element child : inner) {
      String below = path + "/" + child.getLocalName();
      if (form.types().containsKey(below)) {
        children
            .computeIfAbsent(child.getLocalName(), _ -> new ArrayList<>())
            .add(new FormNode(form, this, below, child));
      } else {
        require(
            below.startsWith("/meta/"), "the unit's version of the form has no question " + below);
      }
    }
  }

  /** The nodes at a path, keeping to the turn of each repeat that this one is in. */
  List<FormNode> find(String wanted) {
    if (parent != null && !XForm.isWithin(wanted, path)) {
      return parent.find(wanted);
    }
    Stream<FormNode> found = Stream.of(this);
    for (String name : wanted.substring(path.length()).split("/", -1)) {
      if (!name.isEmpty()) {
        found = found.flatMap(each -> each.children.getOrDefault(name, List.of()).stream());
      }
    }
    return found.toList();
  }

  /** The answer at a path as it was typed, or nothing. */
  String text(String wanted) {
    List<FormNode> found = find(wanted);
    require(found.size() <= 1, wanted + " is answered twice");
    return found.isEmpty() ? "" : found.getFirst().text;
  }

  /** The answer at a path as JSON, which is the missing node if it is blank. */
  JsonNode answer(String wanted) {
    List<JsonNode> all =
        find(wanted).stream().map(FormNode::json).filter(each -> !each.isMissingNode()).toList();
    if (all.isEmpty()) {
      return MissingNode.getInstance();
    }
    if (form.repeats().contains(wanted) && !XForm.isWithin(path, wanted)) {
      return ApiJson.MAPPER.createArrayNode().addAll(all);
    }
    require(all.size() == 1, wanted + " is answered twice");
    return all.getFirst();
  }

  /** Whether nothing is answered at a path or below it. */
  boolean isBlank(String wanted) {
    return find(wanted).stream().allMatch(FormNode::isBlank);
  }

  private boolean isBlank() {
    return text.isEmpty()
        && children.values().stream().flatMap(List::stream).allMatch(FormNode::isBlank);
  }

  /** The names of the phone's files that are given as answers here or below. */
  Stream<String> fileNames() {
    return form.isFile(path) && !text.isEmpty() && !text.startsWith(FORM_MEDIA)
        ? Stream.of(text)
        : children.values().stream().flatMap(List::stream).flatMap(FormNode::fileNames);
  }

  /** Refuses a form that lacks a required answer, in any turn of a repeat that it has. */
  void requireAnswers() {
    for (String required : form.required()) {
      String repeat =
          form.repeats().stream()
              .filter(outer -> XForm.isWithin(required, outer))
              .max(Comparator.comparingInt(String::length))
              .orElse("");
      require(
          find(repeat).stream()
              .allMatch(turn -> turn.find(required).stream().anyMatch(answer -> answer.isTyped)),
          "\"" + required.substring(1) + "\" is blank, and the form requires an answer");
    }
  }

  private JsonNode json() {
    if (!children.isEmpty()) {
      ObjectNode group = ApiJson.MAPPER.createObjectNode();
      for (String name : children.keySet()) {
        if (!(path.isEmpty() && name.equals("meta"))) {
          group.set(name, answer(path + "/" + name));
        }
      }
      return group.removeIf(JsonNode::isMissingNode);
    }
    if (text.isEmpty()) {
      return MissingNode.getInstance();
    }
    return switch (form.types().getOrDefault(path, "")) {
      case "int", "integer", "decimal" -> number(text);
      case "geopoint" -> point();
      default -> TextNode.valueOf(text);
    };
  }

  private JsonNode number(String digits) {
    require(NUMBER.matcher(digits).matches(), path + " is not a number");
    return DecimalNode.valueOf(new BigDecimal(digits));
  }

  /** A phone gives latitude, longitude, altitude and accuracy. GeoJSON has the longitude first. */
  private JsonNode point() {
    List<JsonNode> parts = Stream.of(text.split("\\s{1,100}", 4)).map(this::number).toList();
    require(parts.size() >= 2, path + " is not a place");
    ObjectNode point = ApiJson.MAPPER.createObjectNode().put("type", "Point");
    ArrayNode coordinates = point.putArray("coordinates").add(parts.get(1)).add(parts.get(0));
    if (parts.size() > 2) {
      coordinates.add(parts.get(2));
    }
    return parts.size() > 3 ? point.set("accuracy", parts.get(3)) : point;
  }
}
