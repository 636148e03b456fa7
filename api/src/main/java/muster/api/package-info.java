/**
 * How questions and answers are written in the HTTP API, which hubs and readers must agree on:
 * JSON, parameters, names, times and tokens.
 *
 * <p>This module also has {@code muster.client.read}, with {@code HubClient} and the types that it
 * takes and returns. Users' programs import that package, so it keeps its name.
 */
@NullMarked
package muster.api;

import org.jspecify.annotations.NullMarked;
