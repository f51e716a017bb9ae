abreast_library(mount_client SOURCES client.cc folder_numbers.cc known_sizes.cc stream.cc USES wire)

abreast_test(mount_client_test SOURCES client_test.cc known_sizes_test.cc USES mount_client)
