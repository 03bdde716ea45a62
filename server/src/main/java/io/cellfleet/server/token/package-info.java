/** Scoped tokens: JSON Web Tokens that grant single methods of some cells to one subject. */
@NullMarked
package io.cellfleet.server.token;

import org.jspecify.annotations.NullMarked;
