package meridian

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"time"
)

const (
	// A region whose gateways have all failed or refused is avoided for this long.
	avoidFor = 3 * time.Second
	// An older stamp is not given to a new request, which might then be taken for a forgotten one.
	stampLife = time.Minute
	// The time between requests for the list of gateways, for each gateway that is known.
	listEvery = 20 * time.Second
	// The same, at the start and after a failure. So a short program never asks.
	listSoon    = time.Second
	listTimeout = 5 * time.Second
)

type stamp struct {
	text, region string
	heard        time.Time
}

// route is one region's gateways. It stays with the first until that fails.
type route struct {
	mutex    sync.Mutex
	gateways []string
	// stamp is from stampedBy. Another address may lead to another region.
	stamp      stamp
	stampedBy  string
	silences   int
	avoidUntil time.Time
	listAt     time.Time
	region     string
	everListed map[string]bool
	// heard is the latest answer from any of them.
	heard   heard
	hold    hold
	probing probing
	probes  map[probeKey]*sharedProbe
}

type heard struct {
	gateway string
	at      time.Time
	level   *level
}

func newRoute(gateways []string) *route {
	r := &route{gateways: shuffled(gateways), everListed: map[string]bool{}, probes: map[probeKey]*sharedProbe{}}
	r.listAt = r.soon()
	return r
}

func shuffled(list []string) []string {
	rand.Shuffle(len(list), func(a, b int) { list[a], list[b] = list[b], list[a] })
	return list
}

func (r *route) soon() time.Time {
	return time.Now().Add(listSoon + rand.N(listSoon*time.Duration(len(r.gateways)-1)+1))
}

// current also says whether the gateway must answer a probe before it is sent a call.
func (r *route) current() (gateway string, needsProbe bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.gateways[0], r.silences > 0 && r.gateways[0] != r.probing.running
}

func (r *route) recentStamp(gateway string) (stamp, bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.stamp, r.stampedBy == gateway && r.stamp.text != "" && time.Since(r.stamp.heard) < stampLife
}

func (r *route) keepStamp(gateway string, it stamp) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stamp, r.stampedBy = it, gateway
}

func (r *route) answered(gateway string, level *level) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.silences, r.probing, r.heard = 0, probing{}, heard{gateway, time.Now(), level}
}

// lastHeard gives how long ago the gateway last answered, and its level unless that is out of date.
func (r *route) lastHeard(gateway string) (time.Duration, *level) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.heard.gateway != gateway {
		return longestSend, nil
	}
	if silence := time.Since(r.heard.at); silence >= levelLife {
		return silence, nil
	}
	return time.Since(r.heard.at), r.heard.level
}

// failover counts one call's failures in each region. It moves on once each gateway there has failed.
type failover map[*route]int

func (f failover) choose(routes []*route) *route {
	cost := func(r *route) int {
		rounds := f.rounds(r)
		r.mutex.Lock()
		defer r.mutex.Unlock()
		if time.Now().Before(r.avoidUntil) {
			return rounds + 1
		}
		return rounds
	}
	return slices.MinFunc(routes, func(a, b *route) int { return cost(a) - cost(b) })
}

// rounds is how many times every gateway there has failed this call.
func (f failover) rounds(r *route) int {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return f[r] / len(r.gateways)
}

func (f failover) skip(r *route) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	f[r] += len(r.gateways)
}

func (f failover) failed(r *route, gateway string, wasSilent bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	f[r]++
	// Many calls meet the same failure, and it counts once.
	if gateway == r.gateways[0] {
		r.gateways = append(r.gateways[1:], gateway)
		if wasSilent {
			r.silences++
			r.probing.leave(gateway)
			if soon := r.soon(); soon.Before(r.listAt) {
				r.listAt = soon
			}
		}
	}
	if r.isDown() || f[r] >= len(r.gateways) {
		r.avoidUntil = time.Now().Add(avoidFor)
	}
}

type listedRegion struct {
	Name     string
	Leaving  []string
	Gateways []struct {
		URL     string
		Express bool
	}
}

// discover asks a gateway that has just answered for the list of gateways, if that is due.
func (c *Client) discover(r *route, gateway string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if time.Now().Before(r.listAt) {
		return
	}
	r.listAt = time.Now().Add(listEvery * time.Duration(len(r.gateways)))
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), listTimeout)
		defer cancel()
		got, err := c.exchange(ctx, gateway+"/v1/gateways", c.credentials.Load().header(), nil)
		var list struct{ Regions []listedRegion }
		if err != nil || got.status != http.StatusOK || json.Unmarshal(got.body, &list) != nil {
			return
		}
		for _, route := range c.routes {
			for _, region := range list.Regions {
				route.revise(region)
			}
		}
	}()
}

// revise follows the list, unless the route was given only other addresses, such as a balancer's.
func (r *route) revise(region listedRegion) {
	var listed, suited []string
	for _, it := range region.Gateways {
		listed = append(listed, it.URL)
		if !it.Express {
			suited = append(suited, it.URL)
		}
	}
	if suited == nil {
		suited = slices.Clone(listed)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	isKnown := func(gateway string) bool { return slices.Contains(r.gateways, gateway) }
	named := slices.Concat(listed, region.Leaving)
	if r.region == "" && slices.ContainsFunc(named, isKnown) {
		r.region = region.Name
	}
	if r.region != region.Name || listed == nil {
		return
	}
	for _, gateway := range named {
		r.everListed[gateway] = true
	}
	added := shuffled(slices.DeleteFunc(suited, isKnown))
	isGone := func(gateway string) bool { return r.everListed[gateway] && !slices.Contains(listed, gateway) }
	r.gateways = append(slices.DeleteFunc(r.gateways, isGone), added...)
}
