package meridian

import "context"

// Erase removes an entity, hides its history, and returns the erasure's position. It cannot be undone.
// A purge later removes its values from the cluster's files. A token needs the right to erase the key.
func (c *Client) Erase(ctx context.Context, key string) (Position, error) {
	return c.WriteIf(ctx, nil, Erase(key))
}
