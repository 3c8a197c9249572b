module meridian.example/meridian.git/clients/go

go 1.24
