/**
 * HTTP/1.1 on the caller's own thread. This package is not part of the client's API.
 *
 * <p>Nothing here repeats a request or follows a redirect, since only the layer above knows when
 * that is safe.
 */
package meridian.client.http;
