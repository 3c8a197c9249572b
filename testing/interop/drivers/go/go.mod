module driver

go 1.24

require meridian v0.0.0

replace meridian => ../../../../clients/go
