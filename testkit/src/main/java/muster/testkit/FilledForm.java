package muster.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.javarosa.core.model.FormDef;
import org.javarosa.core.model.SelectChoice;
import org.javarosa.core.model.data.AnswerDataFactory;
import org.javarosa.core.model.data.IAnswerData;
import org.javarosa.core.model.data.SelectOneData;
import org.javarosa.core.model.data.UncastData;
import org.javarosa.core.model.instance.InstanceInitializationFactory;
import org.javarosa.core.reference.PrefixedRootFactory;
import org.javarosa.core.reference.Reference;
import org.javarosa.core.reference.ReferenceManager;
import org.javarosa.core.reference.ResourceReference;
import org.javarosa.form.api.FormEntryController;
import org.javarosa.form.api.FormEntryModel;
import org.javarosa.form.api.FormEntryPrompt;
import org.javarosa.model.xform.XFormSerializingVisitor;
import org.javarosa.xform.util.XFormUtils;

/**
 * A form as JavaRosa, the engine of Collect, fills it in.
 *
 * @param shown the labels, hints and choices that its user saw
 */
public record FilledForm(String xml, List<String> shown) {
  /** Answers are like {@code state=open}, in the form's order. JavaRosa keeps static state. */
  public static synchronized FilledForm of(byte[] blank, Path media, String... answers)
      throws Exception {
    ReferenceManager.instance().reset();
    ReferenceManager.instance()
        .addReferenceFactory(
            new PrefixedRootFactory(new String[] {"file-csv"}) {
              @Override
              protected Reference factory(String name, String uri) {
                return new ResourceReference(media + "/" + name);
              }
            });
    FormDef form = XFormUtils.getFormFromInputStream(new ByteArrayInputStream(blank));
    FormEntryController entry = new FormEntryController(new FormEntryModel(form));
    form.initialize(true, new InstanceInitializationFactory());
    Deque<String> left = new ArrayDeque<>(List.of(answers));
    List<String> shown = new ArrayList<>();
    for (int event; (event = entry.stepToNextEvent()) != FormEntryController.EVENT_END_OF_FORM; ) {
      if (event == FormEntryController.EVENT_PROMPT_NEW_REPEAT && "another".equals(left.peek())) {
        left.remove();
        entry.newRepeat();
      } else if (event == FormEntryController.EVENT_QUESTION) {
        FormEntryPrompt prompt = entry.getModel().getQuestionPrompt();
        List<SelectChoice> choices =
            Objects.requireNonNullElse(prompt.getSelectChoices(), List.of());
        shown.add(prompt.getLongText() + " " + Objects.toString(prompt.getHelpText(), ""));
        choices.forEach(choice -> shown.add(prompt.getSelectChoiceText(choice)));
        String asked = prompt.getIndex().getReference().getNameLast() + "=";
        if (left.isEmpty() || !left.element().startsWith(asked)) {
          assertThat(prompt.isRequired()).as(asked).isFalse();
          continue;
        }
        String text = left.remove().substring(asked.length());
        IAnswerData answer =
            choices.isEmpty()
                ? AnswerDataFactory.templateByDataType(prompt.getDataType())
                    .cast(new UncastData(text))
                : new SelectOneData(
                    choices.stream()
                        .filter(choice -> choice.getValue().equals(text))
                        .findFirst()
                        .orElseThrow()
                        .selection());
        assertThat(entry.answerQuestion(answer, true)).isEqualTo(FormEntryController.ANSWER_OK);
      }
    }
    assertThat(left).as("after %s", shown).isEmpty();
    entry.finalizeFormEntry();
    return new FilledForm(
        new String(new XFormSerializingVisitor().serializeInstance(form.getInstance()), UTF_8),
        shown);
  }
}
