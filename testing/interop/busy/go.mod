module busy

go 1.24

require meridian.example/meridian.git/clients/go v0.0.0

replace meridian.example/meridian.git/clients/go => ../../../clients/go
